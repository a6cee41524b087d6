package node

import (
	"cmp"
	"fmt"
	"net"
)

// listen binds the address of a flag. The name is resolved once, so what is
// checked is what is bound.
func (c *Config) listen(flag, addr string) (*net.TCPListener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() && c.Certs == "" && !c.Insecure {
		return nil, fmt.Errorf("%s %s is not a loopback address, and anyone who reached it would be trusted: give --certs, or accept that with --insecure", flag, addr)
	}
	listener, err := net.ListenTCP("tcp", resolved)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return listener, nil
}

func (c *Config) splitAdvertised() (host, port string, err error) {
	if host, port, err = net.SplitHostPort(cmp.Or(c.Advertise, c.Addr)); err != nil {
		return "", "", fmt.Errorf("--advertise: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", "", fmt.Errorf("other nodes cannot dial %s: give --advertise with this machine's name or address", net.JoinHostPort(host, port))
	}
	return host, port, nil
}

// advertised returns the address at which other nodes reach the one that is bound.
func (c *Config) advertised(bound net.Addr) (string, error) {
	host, port, err := c.splitAdvertised()
	if err != nil {
		return "", err
	}
	if port == "0" {
		_, port, err = net.SplitHostPort(bound.String())
	}
	return net.JoinHostPort(host, port), err
}
