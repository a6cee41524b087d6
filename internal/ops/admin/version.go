package admin

import (
	"runtime/debug"
	"strings"
	"sync"

	"tallybrook.example/leasekeeper/internal/base/version"
)

// Version names this program: its release, and after a plus sign the commit that it was built
// from, if the build recorded that.
func Version() string { return buildVersion() }

var buildVersion = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return version.Release
	}
	return nameBuild(info.Settings)
})

func nameBuild(settings []debug.BuildSetting) string {
	const shortHash = 12
	var build []string
	for _, s := range settings {
		switch {
		case s.Key == "vcs.revision":
			build = append(build, s.Value[:min(len(s.Value), shortHash)])
		case s.Key == "vcs.modified" && s.Value == "true":
			build = append(build, "dirty")
		}
	}
	if len(build) == 0 {
		return version.Release
	}
	return version.Release + "+" + strings.Join(build, ".")
}
