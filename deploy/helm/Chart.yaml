apiVersion: v2
name: tidemark
description: Tidemark's home nodes, or the caches of one site
version: 0.3.1
appVersion: 0.3.1
