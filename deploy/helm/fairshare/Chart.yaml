apiVersion: v2
name: fairshare
description: A web crawler that many institutions share fairly
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
