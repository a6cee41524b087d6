package bootstrap

// LayOut plans a cluster as earlier versions could.
var LayOut = layOut
