# Who stays stuck after a fault

See [B591](bugs/B591.md).
