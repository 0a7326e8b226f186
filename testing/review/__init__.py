"""An independent check of Kedge's promises, written from its documents. See README.md."""
