# An ack for every second commit
