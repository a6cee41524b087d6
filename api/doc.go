// Package api holds the messages and services generated from proto/. Go
// programs usually want package client instead.
package api

//go:generate go -C ../proto tool -modfile=../tools/go.mod buf generate
