# The full region's numbers of machines and cells: 1,000 machines with the 3 control nodes.
# Data nodes: 864 with 1 core and 36 with 4 cores, in 12 racks. Generators: 97 with 2 cores.
base: half.yaml
cells: 4096
objects: 4_000_000_000
rate: 300_000
start_delay: 45s
