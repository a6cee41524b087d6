// Package monitor measures a store's load for the admission controller, and publishes its status.
package monitor
