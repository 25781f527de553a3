# Required: your registry's copy of what `tidemark package --base` has built.
image: ""

# `home` or `site`.
role: site

# The same for home and all its sites. An upgrade installs them again under another name.
cluster: ""

# Home's nodes are RELEASE-0, RELEASE-1 and so on, each in the pod NODE-0. A change of these values
# reaches a home node when you delete its pod, so delete one at a time.
replicas: 3

# A node's budget and threads follow these limits.
resources:
  limits: {cpu: 2, memory: 4Gi}

# Each node's disk.
storage: 20Gi

# Further flags, such as --pool-size=100.
flags: []

home:
  # Required: a Secret whose key `url` has PostgreSQL's URL. Its other keys appear in /etc/postgres/.
  postgresSecret: ""
  # Every site must resolve and reach NODE-0.DOMAIN, on port 7400 by UDP and TCP.
  # Default: RELEASE-nodes.NAMESPACE.svc.cluster.local
  domain: ""
  storageClass: ""

site:
  # Required.
  name: ""
  # Required: HOST:PORT of any home node, or of a name for all of them.
  home: ""

certificates:
  # Without an issuer, each home node and each site needs a Secret of its own name, with its folder
  # from `tidemark init`. With one, such as {name: tidemark, kind: ClusterIssuer}, cert-manager makes
  # them. Use that authority for nothing else, since any client certificate of its admits a node.
  issuer: {}
  # With an issuer: the names by which clients connect, besides the Service's.
  dnsNames: []
  # With an issuer: a Secret whose key `users` has that file from `tidemark init`.
  usersSecret: tidemark-users
