//go:build faults

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallybrook.example/leasekeeper/internal/testkit/lab"
)

// kernelNet joins network namespaces, so that the kernel's own TCP meets delay and loss. Each has
// a TUN device, and the test carries the packets between them, so it needs no netem. Host 0 is the
// test's own namespace, which has the clients and two name servers.
type kernelNet struct {
	devices []*os.File
	// regions is by host.
	regions []string
	// lossy drops 1% of the packets between regions, and split all of them.
	lossy, split atomic.Bool
	// badHost, unless it is zero, loses a tenth of the packets that it sends or is sent.
	badHost atomic.Int64
	// narrow drops the packets of over narrowBytes that cross between the east and another region.
	narrow atomic.Bool
	// slowTo and slowFrom, unless they are zero, are a host whose link carries only slowRate that way.
	slowTo, slowFrom atomic.Int64
	slow             bottleneck
	// flows has the connections between regions whose opening was seen. As in a firewall, the
	// packets of any other are dropped.
	flows sync.Map
	// deaf silences the first name server.
	deaf atomic.Bool
}

const (
	subnet          = "192.0.2."
	ipv4HeaderBytes = 20
	narrowBytes     = 1400
	// slowRate is in bytes a second. The queue before such a link is too short to make heartbeats late.
	slowRate, slowQueue = 200_000, 100 * time.Millisecond
	// The name servers and the clients have addresses above the nodes'.
	firstNameServer, secondNameServer, clientHost = 101, 102, 100
	insideNamespaces                              = "LEASEKEEPER_TEST_INSIDE_NAMESPACES"
)

// bottleneck is a slow link that all of a host's connections share.
type bottleneck struct {
	mu     sync.Mutex
	freeAt time.Time
}

// carry returns how long a packet takes to cross, and false if the queue has no room for it.
func (b *bottleneck) carry(size int) (time.Duration, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	wait := max(time.Until(b.freeAt), 0) + time.Duration(size)*time.Second/slowRate
	if wait > slowQueue {
		return 0, false
	}
	b.freeAt = time.Now().Add(wait)
	return wait, true
}

func hostName(host int) string { return fmt.Sprintf("node%d.test", host) }

// inOwnNamespaces reports whether the test is running with a network, mounts and processes of its
// own. If not, it runs the test again that way. All that it makes there ends with it.
func inOwnNamespaces(t *testing.T) bool {
	if os.Getenv(insideNamespaces) != "" {
		return true
	}
	unshare := []string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if out, err := exec.Command("unshare", append(unshare, "sh", "-c", "ip tuntap add mode tun")...).CombinedOutput(); err != nil {
		if os.Getenv("CI") != "" {
			t.Fatalf("cannot make a network: %v: %s", err, out)
		}
		t.Skipf("it needs root, unshare, ip and /dev/net/tun: %v: %s", err, out)
	}
	cmd := exec.CommandContext(suite, "unshare", append(unshare, os.Args[0], "-test.v", "-test.timeout=5m", "-test.run=^"+t.Name()+"$", "-binary", binary)...)
	cmd.Env = append(os.Environ(), insideNamespaces+"=1")
	out, err := cmd.CombinedOutput()
	t.Log("\n| " + strings.ReplaceAll(string(out), "\n", "\n| "))
	check(t, err)
	return false
}

func shell(t *testing.T, format string, args ...any) {
	t.Helper()
	script := fmt.Sprintf(format, args...)
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

func newKernelNet(t *testing.T, nodes int) *kernelNet {
	k := &kernelNet{regions: []string{lab.Regions[0]}}
	resolvConf := filepath.Join(t.TempDir(), "resolv.conf")
	check(t, os.WriteFile(resolvConf, fmt.Appendf(nil, "nameserver %s%d\nnameserver %s%d\n", subnet, firstNameServer, subnet, secondNameServer), 0o644))
	shell(t, "mount --bind %q /etc/resolv.conf; mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up", resolvConf)
	k.devices = append(k.devices, openTUN(t, "tun0"))
	shell(t, "for host in %d %d %d; do ip addr add %s$host/24 dev tun0; done; ip link set tun0 up", clientHost, firstNameServer, secondNameServer, subnet)
	for host := 1; host <= nodes; host++ {
		k.regions = append(k.regions, lab.Regions[(host-1)%len(lab.Regions)])
		k.devices = append(k.devices, openTUN(t, fmt.Sprint("tun", host)))
		shell(t, "n=%d; ip netns add host$n; ip link set tun$n netns host$n; ip -n host$n addr add %s$n/24 dev tun$n; "+
			"ip -n host$n link set tun$n up; ip -n host$n link set lo up", host, subnet)
		// Linux's usual congestion control slows down at each loss, and the machine's own may not.
		shell(t, "ip -n host%d route replace %s0/24 dev tun%[1]d congctl cubic", host, subnet)
	}
	for host := range k.devices {
		go k.route(t.Context(), host)
	}
	k.serveNames(t, firstNameServer, &k.deaf)
	k.serveNames(t, secondNameServer, new(atomic.Bool))
	return k
}

func openTUN(t *testing.T, name string) *os.File {
	fd := must(unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0))(t)
	request := must(unix.NewIfreq(name))(t)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	check(t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	device := os.NewFile(uintptr(fd), name)
	t.Cleanup(func() { check(t, device.Close()) })
	return device
}

// route carries what one host sends. Clients and name servers are beside every node.
func (k *kernelNet) route(ctx context.Context, from int) {
	type packet struct {
		data []byte
		due  time.Time
	}
	const pathPackets = 4096
	paths := make([]chan packet, len(k.devices))
	for to := range paths {
		paths[to] = make(chan packet, pathPackets)
		defer close(paths[to])
		go func() {
			for p := range paths[to] {
				time.Sleep(time.Until(p.due))
				_, _ = k.devices[to].Write(p.data) // A network may lose a packet.
			}
		}()
	}
	for ctx.Err() == nil {
		data := make([]byte, 1500)
		n, err := k.devices[from].Read(data)
		if err != nil {
			return
		}
		if n < ipv4HeaderBytes || data[0]>>4 != 4 {
			continue
		}
		to, delay := int(data[ipv4HeaderBytes-1]), time.Duration(0)
		if to >= len(paths) {
			to = 0
		}
		if bad := int(k.badHost.Load()); bad != 0 && (from == bad || to == bad) && rand.N(10) == 0 {
			continue
		}
		if from != 0 && to != 0 && k.regions[from] != k.regions[to] {
			if delay = rtt.OneWay(k.regions[from], k.regions[to]); k.split.Load() || !k.knows(data[:n], from, to) || k.lossy.Load() && rand.N(100) == 0 {
				continue
			}
			if k.narrow.Load() && n > narrowBytes && (k.regions[from] == "east" || k.regions[to] == "east") {
				continue
			}
		}
		if (to != 0 && to == int(k.slowTo.Load()) || from != 0 && from == int(k.slowFrom.Load())) && !isHTTP(data[:n]) {
			wait, carried := k.slow.carry(n)
			if delay += wait; !carried {
				continue
			}
		}
		select {
		case paths[to] <- packet{data[:n], time.Now().Add(delay)}:
		default:
		}
	}
}

// isHTTP reports whether an IPv4 packet with no options is to or from a node's HTTP port, by which tests watch it.
func isHTTP(packet []byte) bool {
	const port = 8080
	ports := packet[ipv4HeaderBytes:]
	return len(ports) >= 4 && (int(ports[0])<<8|int(ports[1]) == port || int(ports[2])<<8|int(ports[3]) == port)
}

// knows reports whether an IPv4 packet with no options opens a TCP connection, or is of one in flows.
func (k *kernelNet) knows(packet []byte, from, to int) bool {
	const tcpHeaderBytes, flagsAt, syn = 20, 13, 0x02
	tcp := packet[ipv4HeaderBytes:]
	if len(tcp) < tcpHeaderBytes {
		return false
	}
	type flow struct {
		from, to int
		ports    [4]byte
	}
	key := flow{from, to, [4]byte(tcp)}
	if tcp[flagsAt]&syn != 0 {
		k.flows.Store(key, nil)
	}
	_, known := k.flows.Load(key)
	return known
}

// serveNames answers for the nodes' names, unless it is silent.
func (k *kernelNet) serveNames(t *testing.T, host int, silent *atomic.Bool) {
	conn := must(net.ListenPacket("udp", fmt.Sprint(subnet, host, ":53")))(t)
	t.Cleanup(func() { check(t, conn.Close()) })
	go func() {
		for query := make([]byte, 1500); ; {
			n, from, err := conn.ReadFrom(query)
			if err != nil {
				return
			}
			if !silent.Load() {
				_, _ = conn.WriteTo(answerQuery(query[:n]), from) // The resolver asks again.
			}
		}
	}()
}

// answerQuery gives nodeN.test its IPv4 address, and any other question an empty answer.
func answerQuery(query []byte) []byte {
	const headerBytes, typeA = 12, 1
	name, _, _ := strings.Cut(string(query[headerBytes:]), "\x00")
	end := headerBytes + len(name) + 5
	// The header has the query's ID, the flags of a recursive answer, and one question.
	reply := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[headerBytes:end]...)
	var host int
	if _, err := fmt.Sscanf(name, "\x05node%d\x04test", &host); err != nil || query[end-4] != 0 || query[end-3] != typeA {
		return reply
	}
	reply[7] = 1
	// The one record points back at the question's name, and may not be cached.
	return append(append(reply, 0xc0, headerBytes, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4), net.ParseIP(fmt.Sprint(subnet, host)).To4()...)
}
