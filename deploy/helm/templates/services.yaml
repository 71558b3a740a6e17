# It gives each pod its name. Peers must find a pod that is not ready, or is stopping.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.name }}
  labels: {{- include "payledger.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "payledger.labels" . | nindent 4 }}
  ports:
    - {name: peer, port: {{ add .Values.port 1 }}, targetPort: peer}
---
# Clients call this one.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Values.name }}-api
  labels: {{- include "payledger.labels" . | nindent 4 }}
spec:
  selector: {{- include "payledger.labels" . | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.port }}, targetPort: https}
