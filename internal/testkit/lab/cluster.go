// Package lab runs a cluster of real node processes on one machine, and makes
// them fail.
//
// Everything about a lab, its faults included, is in one file of its directory,
// cluster.json. So any process may open a lab that another started, and nodes
// outlive the process that started them. Changes take a file lock and replace
// the file atomically. Package hooks is the other half: it runs inside a node,
// and puts the file's faults in force.
package lab

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Regions are the lab's regions. Nodes are dealt to them in turn.
var Regions = [...]string{"east", "central", "west"}

// MerchantsPerRange is how many merchants each user range starts with.
const MerchantsPerRange = 75

const clusterFile = "cluster.json"

// ErrNoLab means that a directory has no cluster.json.
var ErrNoLab = errors.New("no lab here")

// NodeID is a node's number in the lab, from 1. Unlike its ID in the cluster,
// it stays when the node is wiped.
type NodeID int

// Node is one node of a lab. Only PID ever changes.
type Node struct {
	ID     NodeID `json:"id"`
	Region string `json:"region"`
	Zone   string `json:"zone,omitempty"`
	Addr   string `json:"addr"`
	HTTP   string `json:"http"`
	Dir    string `json:"dir"`
	// PID is that of the latest start, and the process may have ended since.
	PID int `json:"pid"`
	// Control is where the node is told to read its faults again.
	Control string `json:"control"`

	certs string // the cluster's Certs
}

// Log returns the path of the file that gets the node's output.
func (n Node) Log() string { return n.Dir + ".log" }

// RuntimeDir returns the directory that stands for the memory of the node's machine, and has its
// reboot marker. It is inside the lab, so that deleting the lab leaves nothing behind.
func (n Node) RuntimeDir() string { return n.Dir + ".run" }

// Cluster is the content of cluster.json.
type Cluster struct {
	Nodes []Node `json:"nodes"`
	// Ranges counts the user ranges that the lab was made with.
	Ranges    int `json:"ranges"`
	Merchants int `json:"merchants"`
	RTT       RTT `json:"rtt_ms"`
	Port      int `json:"port"`
	// Zones is how many each region has, or zero if its nodes name none.
	Zones int `json:"zones,omitempty"`
	// Created is whether the ranges have been made.
	Created bool `json:"created"`
	// Certs is the certificate directory of a lab that uses TLS.
	Certs string `json:"certs,omitempty"`
	// Cores is how many each node is confined to, or zero.
	Cores int `json:"cores,omitempty"`
	// SharedCores is how many all the nodes together are confined to, or zero.
	SharedCores int `json:"shared_cores,omitempty"`
	// StartFlags are added to every node's start command.
	StartFlags []string `json:"start_flags,omitempty"`
	// Faults are those set since the last heal. Kills are not among them.
	Faults []Fault `json:"faults,omitempty"`
	// Programs has the path of each node's program, if that is not the lab's own.
	Programs map[NodeID]string `json:"programs,omitempty"`
}

// Read returns the present state of the lab in dir.
func Read(dir string) (*Cluster, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(dir, clusterFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s does not exist: make one with \"lab up\"", ErrNoLab, path)
	} else if err != nil {
		return nil, err
	}
	var c Cluster
	if err := json.Unmarshal(data, &c); err != nil {
		return nil, fmt.Errorf("%s is not a lab's file: %w", path, err)
	}
	if len(c.Nodes) == 0 || c.Port == 0 {
		return nil, fmt.Errorf("%s is not a lab's file: it lacks nodes or a port", path)
	}
	// A lab that was copied must not reach into the original.
	if c.Certs != "" {
		c.Certs = filepath.Join(dir, certsDir)
	}
	for i := range c.Nodes {
		c.Nodes[i].Dir, c.Nodes[i].certs = nodeDir(dir, c.Nodes[i].ID), c.Certs
	}
	return &c, nil
}

func nodeDir(dir string, id NodeID) string { return filepath.Join(dir, fmt.Sprintf("n%d", id)) }

// Node returns the node with the given number.
func (c *Cluster) Node(id NodeID) (Node, error) {
	if id < 1 || int(id) > len(c.Nodes) {
		return Node{}, fmt.Errorf("no node %d: the lab has nodes 1 to %d", id, len(c.Nodes))
	}
	return c.Nodes[id-1], nil
}

// IDs returns the numbers of all nodes, but for those given.
func (c *Cluster) IDs(but ...NodeID) []NodeID {
	var ids []NodeID
	for _, n := range c.Nodes {
		if !slices.Contains(but, n.ID) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// InRegion returns the numbers of a region's nodes.
func (c *Cluster) InRegion(region string) ([]NodeID, error) {
	if err := checkRegion(region); err != nil {
		return nil, err
	}
	var ids []NodeID
	for _, n := range c.Nodes {
		if n.Region == region {
			ids = append(ids, n.ID)
		}
	}
	return ids, nil
}

// Addrs returns every node's gRPC address.
func (c *Cluster) Addrs() []string {
	addrs := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addrs[i] = n.Addr
	}
	return addrs
}

func checkRegion(region string) error {
	if !slices.Contains(Regions[:], region) {
		return fmt.Errorf("no region %q: a lab has %s", region, strings.Join(Regions[:], ", "))
	}
	return nil
}
