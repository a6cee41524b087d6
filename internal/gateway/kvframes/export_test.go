package kvframes

var DecodeOrdinary = decodeOrdinary
