apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../node]
nameSuffix: -authority
labels:
  - pairs:
      app.kubernetes.io/component: authority
    includeSelectors: true
secretGenerator:
  - name: quorate-invitation
    literals:
      - invitation=quorate://...
