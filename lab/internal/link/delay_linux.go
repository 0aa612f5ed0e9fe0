package link

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const delayDevice, delayMTU = "lab0", 60000

// Delay holds every TCP packet on loopback for so long, until stop is called. It sends them through a TUN
// device, since many kernels lack netem. That changes the routes of all programs in the network
// namespace, so it refuses one that has more than loopback.
func Delay(oneWay time.Duration) (stop func(), err error) {
	if devices, err := net.Interfaces(); err != nil || len(devices) != 1 {
		return nil, errors.Join(err, errors.New(`a delay needs a network of its own: unshare -rn sh -c 'ip link set lo up && lab run ...'`))
	}
	tun, err := openTUN()
	if err != nil {
		return nil, fmt.Errorf("make a TUN device: %w", err)
	}
	if err := routeThroughTUN(); err != nil {
		return nil, errors.Join(err, tun.Close())
	}
	type packet struct {
		due  time.Time
		data []byte
	}
	held := make(chan packet, 1<<16)
	go func() {
		defer close(held)
		buffer := make([]byte, delayMTU)
		for n, err := tun.Read(buffer); err == nil; n, err = tun.Read(buffer) {
			held <- packet{time.Now().Add(oneWay), append([]byte(nil), buffer[:n]...)}
		}
	}()
	go func() {
		for p := range held {
			time.Sleep(time.Until(p.due))
			tun.Write(p.data) // TCP repeats what is lost
		}
	}()
	return func() { tun.Close() }, nil // which removes the device and its route, so the rules lead to loopback again
}

func openTUN() (*os.File, error) {
	request, err := unix.NewIfreq(delayDevice)
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), delayDevice), nil
}

func routeThroughTUN() error {
	for _, device := range []string{delayDevice, "all"} {
		for name, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
			if err := os.WriteFile("/proc/sys/net/ipv4/conf/"+device+"/"+name, []byte(value), 0); err != nil {
				return err
			}
		}
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(`link set %[1]s mtu %[2]d txqueuelen 20000 up
route add 127.0.0.0/8 dev %[1]s src 127.0.0.1 table 100
rule add pref 100 lookup local
rule add pref 10 iif lo ipproto tcp lookup 100
rule del pref 0
`, delayDevice, delayMTU))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}
