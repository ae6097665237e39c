package io.cedarleaf.tx.cli.security;

import com.google.common.net.InetAddresses;
import io.cedarleaf.tx.cli.common.CommandException;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.InetAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/** The certificate authority of one cluster. All keys are ECDSA P-256. */
final class CertificateAuthority {
  private static final Duration VALIDITY = Duration.ofDays(20 * 365);

  /** A new certificate is already valid on a machine whose clock is behind by this much. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofHours(1);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey key;
  private final X509CertificateHolder certificate;

  private CertificateAuthority(PrivateKey key, X509CertificateHolder certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  static CertificateAuthority generate() throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    var name = new X500Name("CN=cedartx " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys.getPublic(), VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new CertificateAuthority(keys.getPrivate(), sign(builder, keys.getPrivate()));
  }

  /** Parses the result of formatWithKey. */
  static CertificateAuthority parse(String pem) throws IOException {
    try (var parser = new PEMParser(new StringReader(pem))) {
      if (parser.readObject() instanceof PrivateKeyInfo key
          && parser.readObject() instanceof X509CertificateHolder certificate) {
        return new CertificateAuthority(new JcaPEMKeyConverter().getPrivateKey(key), certificate);
      }
    }
    throw new CommandException("the authority's key file must hold a key, then its certificate");
  }

  /** Returns the hosts in a result of issueCertificate. */
  static List<String> parseHosts(String pem) throws IOException {
    try (var parser = new PEMParser(new StringReader(pem))) {
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        if (object instanceof X509CertificateHolder certificate) {
          return listHosts(
              GeneralNames.fromExtensions(
                  certificate.getExtensions(), Extension.subjectAlternativeName));
        }
      }
    }
    throw new CommandException("the current node.pem has no certificate; pass NAME=HOST[,HOST...]");
  }

  private static List<String> listHosts(@Nullable GeneralNames names) throws IOException {
    List<String> hosts = new ArrayList<>();
    for (GeneralName name : names == null ? new GeneralName[0] : names.getNames()) {
      if (name.getTagNo() == GeneralName.iPAddress) {
        byte[] address = ASN1OctetString.getInstance(name.getName()).getOctets();
        hosts.add(InetAddresses.toAddrString(InetAddress.getByAddress(address)));
      } else if (name.getTagNo() == GeneralName.dNSName) {
        hosts.add(name.getName().toString());
      }
    }
    return hosts;
  }

  String formatCertificate() throws IOException {
    return formatPem(certificate);
  }

  String formatWithKey() throws IOException {
    return formatPem(new JcaPKCS8Generator(key, null)) + formatPem(certificate);
  }

  /** Returns a new key and its certificate in PEM format, for a TLS server and client. */
  String issueCertificate(String nodeName, List<String> hosts, Duration validity)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    var names = hosts.stream().map(CertificateAuthority::createName).toArray(GeneralName[]::new);
    var purposes =
        new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var subject = new X500Name("CN=" + nodeName);
    X509v3CertificateBuilder builder =
        createBuilder(certificate.getSubject(), subject, keys.getPublic(), validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getSubjectPublicKeyInfo()));
    return formatPem(new JcaPKCS8Generator(keys.getPrivate(), null))
        + formatPem(sign(builder, key));
  }

  private static GeneralName createName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
            Date.from(now.minus(CLOCK_TOLERANCE)),
            Date.from(now.plus(validity)),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509CertificateHolder sign(X509v3CertificateBuilder builder, PrivateKey issuerKey)
      throws GeneralSecurityException {
    try {
      return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static String formatPem(Object object) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }
}
