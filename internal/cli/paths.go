package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"tallybrook.example/leasekeeper/internal/storage/objects"
)

// pathFlags name a file or a directory, in every command that has them.
var pathFlags = []string{"dir", "certs", "ca", "file", "save", "revoked"}

var (
	// pathArguments matches the form of a command whose arguments are files or directories.
	pathArguments = regexp.MustCompile(`^\S+ \[?(DIR|FILE)\b`)
	// backupArgument matches the form of a command whose argument is a directory or a bucket.
	backupArgument = regexp.MustCompile(`^\S+ URL\b`)
	// urlScheme needs only one slash, since a script that joins or cleans paths drops the second.
	urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*:/`)
)

// refuseURLs fails if cmd was given a URL in place of a path. The system would take gs://bucket/day
// for a folder named "gs:", and a backup would report success with its only copy on this machine.
func refuseURLs(cmd *cobra.Command, args []string) error {
	if backupArgument.MatchString(cmd.Use) && len(args) > 0 && !objects.IsBucket(args[0]) {
		if scheme := strings.TrimSuffix(urlScheme.FindString(args[0]), "/"); scheme != "" {
			return fmt.Errorf("%s/... is a URL that this command cannot use: give it s3://BUCKET/PATH, "+
				"or a local or mounted path. For a folder that really is named %q, begin with ./", scheme, scheme)
		}
	}
	var paths []string
	if pathArguments.MatchString(cmd.Use) {
		paths = append(paths, args...)
	}
	for _, name := range pathFlags {
		if flag := cmd.Flags().Lookup(name); flag != nil {
			paths = append(paths, flag.Value.String())
		}
	}
	for _, path := range paths {
		// The rest of a URL is left out of the message, since it can hold a password.
		if scheme := strings.TrimSuffix(urlScheme.FindString(path), "/"); scheme != "" {
			return fmt.Errorf("%s//... is a URL, and this command works only with files on this machine: "+
				"give it a local or mounted path. For a folder that really is named %q, begin with ./", scheme, scheme)
		}
	}
	return nil
}
