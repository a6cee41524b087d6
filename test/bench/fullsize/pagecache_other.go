//go:build !linux

package main

import "errors"

func dropFromPageCache(string) error { return errors.New("emptying the page cache needs Linux") }
