package certs

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallybrook.example/leasekeeper/internal/base/textfile"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

const certBlock = "CERTIFICATE"

// plainPEM returns a file as the PEM decoder needs it, whatever editor has saved or indented it.
func plainPEM(file []byte) (plain []byte, _ error) {
	lines, err := textfile.Lines(file)
	if err != nil {
		return nil, err
	}
	for _, line := range lines {
		// Joining a file that has no final newline to another puts two markers on one line.
		line = strings.Replace(strings.TrimSpace(line), "----------BEGIN ", "-----\n-----BEGIN ", 1)
		plain = append(append(plain, line...), '\n')
	}
	return plain, nil
}

// parseCerts returns a file's certificates, and passes over its keys and comments. It takes whole
// files only. The standard library skips a block that is cut short, which would let a
// half-written ca.crt drop an authority.
func parseCerts(path string, file []byte) ([]*x509.Certificate, error) {
	data, err := plainPEM(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var certs []*x509.Certificate
	whole := 0
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if whole++; block.Type != certBlock {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certs = append(certs, cert)
	}
	if len(certs) == 0 || blocksBegun(string(data)) != whole {
		return nil, fmt.Errorf("%s is cut short, or is not a PEM certificate", path)
	}
	return certs, nil
}

// blocksBegun counts the blocks that a file begins. That includes one whose first line it ends in the middle of.
func blocksBegun(text string) int {
	const begin = "\n-----BEGIN "
	text = "\n" + strings.TrimSpace(text)
	begun := strings.Count(text, begin)
	if strings.HasPrefix(begin, text[strings.LastIndexByte(text, '\n'):]) {
		begun++
	}
	return begun
}

func parsePair(certFile, keyFile []byte) (tls.Certificate, error) {
	cert, certErr := plainPEM(certFile)
	key, keyErr := plainPEM(keyFile)
	if err := errors.Join(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}

func readPair(dir, name string) (tls.Certificate, error) {
	cert, err := os.ReadFile(certPath(dir, name))
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyPath(dir, name))
	if err != nil {
		return tls.Certificate{}, err
	}
	return parsePair(cert, key)
}

// ParseIdentity returns the one certificate in a file that is not an authority's.
func ParseIdentity(path string, file []byte) (*x509.Certificate, error) {
	all, err := parseCerts(path, file)
	if err != nil {
		return nil, err
	}
	// OpenSSL marks a certificate as an authority's unless told not to, and one with a role works all the same.
	all = slices.DeleteFunc(all, func(cert *x509.Certificate) bool {
		role, _ := hasRole(cert)
		return cert.IsCA && role == Nobody
	})
	switch all = slices.CompactFunc(all, (*x509.Certificate).Equal); len(all) {
	case 0:
		return nil, fmt.Errorf("%s is an authority's certificate: to shut out all that it has signed, replace the authority", path)
	case 1:
		return all[0], nil
	}
	return nil, fmt.Errorf("%s has the certificates of %d holders: give a file with one", path, len(all))
}

func readCerts(path string) ([]*x509.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseCerts(path, data)
}

// writeFile makes path appear whole or not at all. publish is os.Rename to
// replace a file, or os.Link to refuse to.
func writeFile(path string, data []byte, mode fs.FileMode, publish func(from, to string) error) error {
	temp, err := os.CreateTemp(filepath.Dir(path), ".new-*")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(data)
	if err = errors.Join(err, temp.Chmod(mode), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := publish(temp.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// Info describes one certificate.
type Info struct {
	File string `json:"file"`
	// Role is a Role's name, or "ca".
	Role    string    `json:"role"`
	Name    string    `json:"name"`
	Hosts   []string  `json:"hosts,omitempty"`
	Expires time.Time `json:"expires"`
	// Rights, if there are any, are all that a client may do.
	Rights []auth.Grant `json:"rights,omitempty"`
	// Key is the name of its key in the audit log and among the revoked.
	Key string `json:"key,omitempty"`
	// Problem says why it cannot be used, if it cannot.
	Problem string `json:"problem,omitempty"`
}

func describe(path string, cert *x509.Certificate) Info {
	holder, _ := Holder(cert) // List reports why a certificate cannot be used.
	info := Info{File: path, Role: holder.Role.String(), Name: holder.Name, Hosts: cert.DNSNames, Expires: cert.NotAfter, Rights: holder.Rights.Grants(), Key: holder.Key.String()}
	if cert.IsCA {
		info.Role = caName
	}
	for _, ip := range cert.IPAddresses {
		info.Hosts = append(info.Hosts, ip.String())
	}
	return info
}

// List describes the authorities and identities in dir.
func List(dir string) ([]Info, error) {
	authorities, err := readCerts(certPath(dir, caName))
	if err != nil {
		return nil, err
	}
	var infos []Info
	for _, cert := range authorities {
		info := describe(certPath(dir, caName), cert)
		if time.Now().After(cert.NotAfter) {
			info.Problem = "it has expired"
		}
		infos = append(infos, info)
	}
	for _, role := range rolesIn(dir) {
		info := Info{File: certPath(dir, role.String()), Role: role.String()}
		if chain, err := readCerts(info.File); err == nil {
			info = describe(info.File, chain[0])
		}
		if _, err := Load(dir, role, ""); err != nil {
			info.Problem = err.Error()
		}
		infos = append(infos, info)
	}
	return infos, nil
}

func rolesIn(dir string) (roles []Role) {
	for _, role := range Roles {
		if exists(certPath(dir, role.String())) {
			roles = append(roles, role)
		}
	}
	return roles
}
