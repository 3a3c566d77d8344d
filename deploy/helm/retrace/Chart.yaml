apiVersion: v2
name: retrace
description: Retrace agents and coordinators
version: 0.2.0
appVersion: v0.1.0
