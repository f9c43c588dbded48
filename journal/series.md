# A drift's commands, taken as a series

In a drift, each device gets about seven changed commands between two samples. A device now takes them in one call.
