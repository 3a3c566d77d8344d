# Cluster settings, for `retrace admin settings set`.
external_destinations: [localhost] # The card network. The services call each other at 127.0.0.1.
edge_services: [checkout]
