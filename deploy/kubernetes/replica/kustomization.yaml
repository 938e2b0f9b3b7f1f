apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../node]
nameSuffix: -replica
labels:
  - pairs:
      app.kubernetes.io/component: replica
    includeSelectors: true
secretGenerator:
  - name: quorate-invitation
    literals:
      - invitation=quorate://...
patches:
  - target:
      kind: Service
    patch: |
      - op: add
        path: /spec/ports/-
        value: { name: peers, port: 7300, targetPort: peers }
