package certs

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const certBlock = "CERTIFICATE"

// parseCerts takes whole files only. The standard library skips a block that is
// cut short, which would let a half-written ca.crt drop an authority.
func parseCerts(path string, data []byte) ([]*x509.Certificate, error) {
	var certs []*x509.Certificate
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		certs, data = append(certs, cert), rest
	}
	if len(certs) == 0 || len(bytes.TrimSpace(data)) > 0 {
		return nil, fmt.Errorf("%s is cut short, or is not a PEM certificate", path)
	}
	return certs, nil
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
	// Problem says why it cannot be used, if it cannot.
	Problem string `json:"problem,omitempty"`
}

func describe(path string, cert *x509.Certificate) Info {
	info := Info{File: path, Role: roleOf(cert).String(), Name: cert.Subject.CommonName, Hosts: cert.DNSNames, Expires: cert.NotAfter}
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
