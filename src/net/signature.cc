#include "net/signature.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/invariant.h"

namespace varve {

std::string NewSecret() {
  std::string secret(kSignatureBytes, '\0');
  const int result = RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSignatureBytes);
  INVARIANT_EQ(result, 1, "the system gives random bytes");
  return secret;
}

std::string Sign(std::string_view secret, std::string_view statement) {
  std::string signature(kSignatureBytes, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(statement.data()), statement.size(),
           reinterpret_cast<unsigned char*>(signature.data()), nullptr);
  INVARIANT(result != nullptr, "OpenSSL has HMAC-SHA256");
  return signature;
}

bool IsSignature(std::string_view signature, std::string_view secret, std::string_view statement) {
  return signature.size() == kSignatureBytes &&
         CRYPTO_memcmp(signature.data(), Sign(secret, statement).data(), kSignatureBytes) == 0;
}

}  // namespace varve
