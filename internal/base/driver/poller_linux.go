package driver

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const pollsSockets = true

// poller has the driver's sockets in an epoll set of its own.
//
// The calls that each pass makes never wait, so they do not tell Go's scheduler. That would wake
// its monitor thread, which costs more than they do.
type poller struct {
	sockets int
	// gate is a second epoll set, which holds only the first, and which Go's runtime watches.
	// While it is listening, a packet wakes a driver that waits as any goroutine does.
	gate      watchedFile
	listening bool

	// found has the events that have been taken from the kernel and not yet passed on.
	found  []event
	buffer [256]unix.EpollEvent
	// collected is the method collect, as wait needs it.
	collected func(uintptr) bool
}

// watchedFile is a descriptor for which a goroutine can wait without a thread.
type watchedFile struct {
	*os.File
	fd  int
	raw syscall.RawConn
}

// watch takes the result of a call that opens a descriptor.
func watch(fd int, err error) (watchedFile, error) {
	if err != nil {
		return watchedFile{}, err
	}
	err = unix.SetNonblock(fd, true)
	file := os.NewFile(uintptr(fd), "driver")
	raw, rawErr := file.SyscallConn()
	// Setting a deadline fails if the runtime could not watch the descriptor.
	return watchedFile{file, fd, raw}, errors.Join(err, rawErr, file.SetReadDeadline(time.Time{}))
}

func newPoller() (*poller, error) {
	sockets, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	gate, err := watch(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	p := &poller{sockets: sockets, gate: gate}
	p.collected = func(uintptr) bool { return p.collect() }
	if err == nil {
		err = unix.EpollCtl(gate.fd, unix.EPOLL_CTL_ADD, sockets, new(unix.EpollEvent))
	}
	if err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) close() {
	// Nothing was written to either, so an error loses nothing.
	_, _ = unix.Close(p.sockets), p.gate.Close()
}

func (p *poller) add(fd int) error {
	return unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(fd)})
}

func (p *poller) remove(fd int) {
	_ = unix.EpollCtl(p.sockets, unix.EPOLL_CTL_DEL, fd, nil) // It fails only if fd was never added.
}

// events returns the news since the last call, without waiting. It lasts until the next call or wait.
func (p *poller) events() []event {
	if len(p.found) == 0 {
		p.collect()
	}
	found := p.found
	p.found = found[:0]
	return found
}

// collect reports whether there is any news.
func (p *poller) collect() bool {
	for full := true; full; {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.sockets), uintptr(unsafe.Pointer(&p.buffer)), uintptr(len(p.buffer)), 0, 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			panic(os.NewSyscallError("epoll_pwait", errno)) // Only a bad argument makes it fail.
		}
		for _, e := range p.buffer[:n] {
			p.found = append(p.found, event{fd: int(e.Fd), ended: e.Events&^unix.EPOLLIN != 0})
		}
		full = int(n) == len(p.buffer)
	}
	return len(p.found) > 0
}

// listen says whether packets are to end a wait. While they are, each one wakes a thread.
func (p *poller) listen(on bool) {
	if on == p.listening {
		return
	}
	var interest unix.EpollEvent
	if p.listening = on; on {
		interest.Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(p.gate.fd, unix.EPOLL_CTL_MOD, p.sockets, &interest); err != nil {
		panic(os.NewSyscallError("epoll_ctl", err)) // It allocates nothing, so only a bad argument makes it fail.
	}
}

// setDeadline comes before each wait. An interrupt after it ends that wait, even before it has begun.
func (p *poller) setDeadline(after time.Duration) {
	_ = p.gate.SetReadDeadline(time.Now().Add(after)) // It fails only once the poller is closed.
}

func (p *poller) interrupt() { p.setDeadline(-1) }

// wait returns when there is news, or at the deadline.
func (p *poller) wait() {
	_ = p.gate.raw.Read(p.collected) // The only error is the deadline's.
}

// nap is a sleep of which Go's scheduler is not told. The signal with which the runtime stops a
// goroutine ends it, so it holds up no garbage collection.
type nap struct {
	// ended is a futex, which is 1 from a call to end until a nap has returned.
	ended atomic.Uint32
}

// These are FUTEX_WAIT_PRIVATE and FUTEX_WAKE_PRIVATE.
const futexWait, futexWake = 128, 129

// take may return early, which only brings the next pass forward.
func (n *nap) take(length time.Duration) {
	span := unix.NsecToTimespec(int64(length))
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&n.ended)), futexWait, 0, uintptr(unsafe.Pointer(&span)), 0, 0)
	n.ended.Store(0)
}

// end cuts the present nap short, or else the next.
func (n *nap) end() {
	n.ended.Store(1)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&n.ended)), futexWake, 1) // Only a bad argument makes it fail.
}

// processCPU returns the CPU time that the process has used.
func processCPU() time.Duration {
	var used unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&used)), 0) // Only a bad argument makes it fail.
	return time.Duration(used.Nano())
}
