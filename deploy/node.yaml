# /etc/cellindex/node.yaml. Each key is a flag of "cellindex node start".
name: node-1
rack: rack-1
# Set it on every node of the region, or on none.
# zone: zone-a
listen: 0.0.0.0:7001
advertise: node-1.example.com:7001
http-listen: 0.0.0.0:7002
data-dir: /var/lib/cellindex
certs-dir: /etc/cellindex/certs
log-format: json
