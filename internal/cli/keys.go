package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/net/certs"
	"tallybrook.example/leasekeeper/internal/net/rpc"
	"tallybrook.example/leasekeeper/internal/storage/crypt"
)

// nodesAtOnce bounds the calls, and so the requests that nodes make to a key service together.
const nodesAtOnce = 32

// addKeyFlags keeps the two flags in one list, since their order matters.
func addKeyFlags(cmd *cobra.Command, sources *[]crypt.Source, what string) {
	add := func(s crypt.Source) error {
		if s == (crypt.Source{}) {
			return errors.New("it is empty")
		}
		*sources = append(*sources, s)
		return nil
	}
	cmd.Flags().Func("key-file", "a `FILE` with the 32-byte key that encrypts "+what+"; repeat it to add earlier keys", func(path string) error {
		return add(crypt.Source{File: path})
	})
	cmd.Flags().Func("key-command", "a shell `COMMAND` that prints a key, in place of --key-file", func(command string) error {
		return add(crypt.Source{Command: command})
	})
}

// isEncrypted asks one node.
func isEncrypted(ctx context.Context, cluster *cluster) (encrypted bool, _ error) {
	err := cluster.withFailover(ctx, func(conn grpc.ClientConnInterface) error {
		k, err := api.NewKeysClient(conn).Status(ctx, &api.KeysStatusRequest{})
		encrypted = k.GetKey() != ""
		if errors.As(err, new(unknownCallError)) {
			return nil // Its release has no encryption.
		}
		return err
	})
	return encrypted, err
}

func newKeysCommand() *cobra.Command {
	return group("keys", "Show or rotate the keys that encrypt the nodes' disks",
		newKeysSubcommand(&cobra.Command{
			Use: "status", Short: "Show each node's key, and how many bytes are under it",
			Long: `Show the key that each node needs in order to start, and how much of its directory
is under its current data key, under earlier ones, and under none. Keys are named
by their fingerprints. It exits with 3 if a node does not answer.`,
			Example: "  leasekeeper keys status --addr 127.0.0.1:7001",
		}, func(ctx context.Context, node api.KeysClient) (*api.NodeKeys, error) {
			return node.Status(ctx, &api.KeysStatusRequest{CountBytes: true})
		}),
		newKeysSubcommand(&cobra.Command{
			Use: "rotate", Short: "Have each node read its key again, and rewrite its files",
			Long: `Have each node read its first --key-file or --key-command again. From then on the
node starts only with that key. It also makes a new data key, and rewrites its
files under it while it serves, which 'keys status' follows.

It exits with 3 if a node has not rotated. Keep the old key until every node has.`,
			Example: "  leasekeeper keys rotate --addr 127.0.0.1:7001",
		}, func(ctx context.Context, node api.KeysClient) (*api.NodeKeys, error) {
			if _, err := node.Rotate(ctx, &api.RotateKeysRequest{}); err != nil {
				return nil, err
			}
			return node.Status(ctx, &api.KeysStatusRequest{CountBytes: true})
		}),
	)
}

// nodeKeys is one node's line.
type nodeKeys struct {
	Node             uint32 `json:"node"`
	Key              string `json:"key"`
	DataKey          string `json:"data_key"`
	CurrentBytes     int64  `json:"current_bytes,string"`
	EarlierBytes     int64  `json:"earlier_bytes,string"`
	UnencryptedBytes int64  `json:"unencrypted_bytes,string"`
	Obstacle         string `json:"obstacle,omitempty"`
	Error            string `json:"error,omitempty"`
}

type keysReport struct {
	Nodes []nodeKeys `json:"nodes"`
}

func (r keysReport) print(w io.Writer) {
	fmt.Fprintln(w, "NODE\tKEY\tDATA KEY\tCURRENT\tEARLIER\tUNENCRYPTED\tPROBLEM")
	for _, n := range r.Nodes {
		if n.Error != "" {
			fmt.Fprintf(w, "%d\t?\t?\t?\t?\t?\t%s\n", n.Node, cell(n.Error))
			continue
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", n.Node, cell(n.Key), cell(n.DataKey),
			megabytes(n.CurrentBytes), megabytes(n.EarlierBytes), megabytes(n.UnencryptedBytes), cell(n.Obstacle))
	}
}

type keysCall func(context.Context, api.KeysClient) (*api.NodeKeys, error)

func newKeysSubcommand(cmd *cobra.Command, call keysCall) *cobra.Command {
	cmd.Args = arguments(0, 0)
	cluster := addClusterFlags(cmd, certs.Admin)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		report, err := callEachNode(cmd, cluster, call)
		if err == nil {
			err = printResult(cmd, report, report.print)
		}
		for _, n := range report.Nodes {
			if err == nil && n.Error != "" {
				err = exitError{errors.New("that failed on some nodes, and is safe to repeat"), exitNo}
			}
		}
		return err
	}
	return cmd
}

func callEachNode(cmd *cobra.Command, cluster *cluster, call keysCall) (report keysReport, _ error) {
	security, err := certs.AdminDialing(cluster.certs)
	if err != nil {
		return report, err
	}
	members, err := ask(cmd, cluster, api.AdminClient.Status, &api.StatusRequest{})
	if err != nil {
		return report, err
	}
	pool := rpc.NewPool(security)
	defer pool.Close()
	var calls errgroup.Group
	calls.SetLimit(nodesAtOnce)
	report.Nodes = make([]nodeKeys, 0, len(members.Nodes))
	for _, n := range members.Nodes {
		if n.Mark == api.NodeMark_NODE_MARK_DECOMMISSIONED || n.Mark == api.NodeMark_NODE_MARK_REPLACED {
			continue
		}
		report.Nodes = append(report.Nodes, nodeKeys{Node: n.GetNode().GetId()})
		line := &report.Nodes[len(report.Nodes)-1]
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(cmd.Context(), cluster.timeout+crypt.CommandTime)
			defer cancel()
			var k *api.NodeKeys
			conn, err := pool.Conn(n.GetNode().GetAddr())
			if err == nil {
				k, err = call(ctx, api.NewKeysClient(conn))
			}
			switch {
			case status.Code(err) == codes.Unimplemented:
				line.Error = "its release has no encryption"
			case err != nil:
				line.Error = status.Convert(err).Message()
			default:
				*line = nodeKeys{line.Node, k.Key, k.DataKey, k.CurrentBytes, k.EarlierBytes, k.UnencryptedBytes, k.Obstacle, ""}
			}
			return nil
		})
	}
	return report, calls.Wait()
}
